package io.fedcat.cli;

import static java.util.Objects.requireNonNullElse;

import picocli.CommandLine.IVersionProvider;

/** What {@code fedcat --version} prints. The release's number is in the jar's manifest. */
final class Release implements IVersionProvider {
    @Override
    public String[] getVersion() {
        String release = requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "(not packaged)");
        return new String[] {"fedcat " + release + " on Java " + Runtime.version()};
    }
}
