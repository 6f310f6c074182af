package io.fedcat.local.stores;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** S3Proxy, which serves a directory over S3's protocol and checks signatures. It has one bucket. */
public sealed class S3Server extends StoreServer permits MinioServer {
    private static final String BUCKET = "lake";
    static final String KEY_ID = "fedcat";

    final String secret = UUID.randomUUID().toString();

    public S3Server(Path dir) {
        this("S3Proxy", dir);
    }

    S3Server(String name, Path dir) {
        super(name, dir);
    }

    @Override
    public String location() {
        return "s3://" + BUCKET;
    }

    @Override
    public Map<String, String> settings() {
        return Map.of(
                "s3.endpoint",
                "http://" + address(),
                "s3.path-style-access",
                "true",
                "s3.access-key-id",
                KEY_ID,
                "s3.secret-access-key",
                secret,
                "client.region",
                "us-east-1");
    }

    /** Where the bucket's objects are. S3Proxy keeps each as a plain file. */
    public Path bucket() {
        return dir.resolve("data").resolve(BUCKET);
    }

    @Override
    List<String> install() throws IOException {
        Files.createDirectories(bucket());
        Path config = Files.writeString(Files.createTempFile(dir, "s3proxy", ".properties"), """
                s3proxy.endpoint=http://%s
                s3proxy.authorization=aws-v2-or-v4
                s3proxy.identity=%s
                s3proxy.credential=%s
                jclouds.provider=filesystem
                jclouds.filesystem.basedir=%s
                """.formatted(
                        address(), KEY_ID, secret, dir.resolve("data")));
        // Without a configuration it logs every byte.
        Path logging = Files.writeString(dir.resolve("logback.xml"), """
                <configuration>
                  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
                    <encoder><pattern>%d %level %msg%n</pattern></encoder>
                  </appender>
                  <root level="INFO"><appender-ref ref="out"/></root>
                </configuration>""");
        return java(
                Artifacts.classPath("s3", dir),
                "-Dlogback.configurationFile=" + logging,
                "org.gaul.s3proxy.Main",
                "--properties",
                config.toString());
    }

    @Override
    String readyLine() {
        return "Started ogsoejs.Server@";
    }
}
