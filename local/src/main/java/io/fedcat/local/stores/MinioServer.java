package io.fedcat.local.stores;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** An installed MinIO, with the bucket and the settings of an {@link S3Server}. It costs far less for each request. */
public final class MinioServer extends S3Server {
    private final Path program;

    public MinioServer(Path dir, Path program) {
        super("MinIO", dir);
        this.program = program.toAbsolutePath();
    }

    @Override
    List<String> install() throws IOException {
        Files.createDirectories(bucket());
        return List.of(
                program.toString(),
                "server",
                "--certs-dir",
                dir.resolve("certs").toString(),
                "--address",
                address(),
                dir.resolve("data").toString());
    }

    @Override
    Map<String, String> environment() {
        return Map.of(
                "MINIO_ROOT_USER", KEY_ID,
                "MINIO_ROOT_PASSWORD", secret,
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off");
    }

    @Override
    String readyLine() {
        return "API: http";
    }
}
