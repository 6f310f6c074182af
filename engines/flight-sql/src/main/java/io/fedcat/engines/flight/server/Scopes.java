package io.fedcat.engines.flight.server;

import io.fedcat.model.access.Scope;
import io.fedcat.model.table.TableName;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Some tables, present and future, as the texts of {@link Scope}s. None of them lies within another. */
record Scopes(Set<String> texts) {
    static final Scopes ALL = new Scopes(Set.of(Scope.ALL.text()));
    static final Scopes NONE = new Scopes(Set.of());

    Scopes {
        Set<String> given = texts;
        texts = given.stream()
                .filter(scope -> widestOver(scope, given).orElseThrow().equals(scope))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** @param scopes each has the text of a scope, as a table's name does */
    static Scopes of(Collection<?> scopes) {
        return new Scopes(scopes.stream().map(Object::toString).collect(Collectors.toSet()));
    }

    boolean covers(TableName table) {
        return covers(table.toString());
    }

    boolean covers(Scopes other) {
        for (String scope : other.texts) {
            if (!covers(scope)) {
                return false;
            }
        }
        return true;
    }

    /** The tables that lie in both. */
    Scopes and(Scopes other) {
        return of(Stream.concat(
                        texts.stream().filter(other::covers),
                        other.texts.stream().filter(this::covers))
                .toList());
    }

    /** Those of these scopes by which it covers the others. */
    Scopes over(Scopes inner) {
        return of(inner.texts.stream()
                .flatMap(scope -> widestOver(scope, texts).stream())
                .toList());
    }

    /** It is larger for scopes that reach into more namespaces. */
    long width() {
        return equals(ALL)
                ? Long.MAX_VALUE
                : texts.stream()
                        .map(scope -> scope.replaceFirst("\\..*", ""))
                        .distinct()
                        .count();
    }

    @Override
    public String toString() {
        return new TreeSet<>(texts).toString();
    }

    private boolean covers(String scope) {
        return widestOver(scope, texts).isPresent();
    }

    private static Optional<String> widestOver(String scope, Set<String> among) {
        if (among.contains(Scope.ALL.text())) {
            return Optional.of(Scope.ALL.text());
        }
        int dot = scope.indexOf('.');
        String namespace = dot < 0 ? scope : scope.substring(0, dot);
        if (among.contains(namespace)) {
            return Optional.of(namespace);
        }
        return among.contains(scope) ? Optional.of(scope) : Optional.empty();
    }
}
