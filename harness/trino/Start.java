/// Starts a node of Trino, as its launcher would. Maven has no launcher for this version.
void main() {
    new io.trino.server.Server().start("483");
}
