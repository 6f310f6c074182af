package io.fedcat.server.http;
import io.fedcat.catalog.*; import io.fedcat.catalog.access.*; import io.fedcat.model.*; import io.fedcat.model.access.*; import io.fedcat.model.change.*; import io.fedcat.model.claim.*;
import io.fedcat.model.codec.*; import io.fedcat.model.request.*; import io.fedcat.model.schema.*; import io.fedcat.model.stream.*; import io.fedcat.model.table.*;
import java.util.*; import java.util.function.*;
/** CutCost estate|bursts PREFETCH: the processor time and garbage of a cold cut without its socket, beside the workload's commits. */
public class CutCost {
  static Catalog c = Catalog.EMPTY; static int n; static Random r = new Random(1);
  record T(TableName name, long write, long move, long schema, long[] start, long[] end) {}
  static void apply(Request<?> q) { c = c.apply(new Command.Submit(0, new RequestId(0, "n" + n++), 0, q, Identity.ANYONE)).catalog(); }
  static void commit(Change x) { long v = c.version(); apply(Commit.of("t", x)); if (c.version() == v) throw new Error("refused " + x); }
  static T[] group(int count, int lanes, int columns, boolean busy) { T[] g = new T[count];
    List<ColumnSpec> cs = new ArrayList<>(); for (int j = 0; j < columns; j++) cs.add(new ColumnSpec("a_column_of_twenty" + j, ColumnType.parse("long"), j == 0));
    for (int i = 0; i < count; i++) { TableName t = new TableName("bench_abcdef_" + lanes + "_" + i % 100, "events_" + i);
      commit(new CreateTable(t, cs, List.of(SourceSpec.log("log", "simulated:" + t + "/log", lanes), SourceSpec.rows("rows", "simulated:" + t + "/rows", 1), SourceSpec.files("files", "simulated:" + t + "/files"))));
      long w = 0, m = 0;
      if (busy) { apply(new AcquireClaim(t, "log", ClaimKind.WRITE, LaneSet.NONE, "w", 60000, true)); apply(new AcquireClaim(t, "log", ClaimKind.MOVE, LaneSet.parse("0-" + (lanes - 1)), "m", 60000, true));
        for (var k : c.claims(t).claims()) if (k.holder().equals("w")) w = k.token(); else m = k.token(); }
      g[i] = new T(t, w, m, c.find(t).schema().id(), new long[lanes], new long[lanes]);
      if (busy) { publish(g[i]); for (int j = lanes > 8 ? 6 : 4; j > 0; j--) handOff(g[i]); } }
    return g; }
  static void publish(T t) { List<LaneRange> l = new ArrayList<>(); for (int i = 0; i < t.end.length; i++) l.add(LaneRange.of(i, t.end[i], t.end[i] += 100 + r.nextInt(100))); commit(new Publish(t.name, "log", t.write, 0, l)); }
  static void handOff(T t) { int i = r.nextInt(t.end.length); commit(new HandOff(t.name, "log", t.move, t.schema, List.of(LaneRange.of(i, t.start[i], ++t.start[i])), new Destination.ToFiles("files", io.fedcat.harness.bench.check.SimulatedStores.manifestOf(t.move, "log", LaneRange.of(i, t.start[i] - 1, t.start[i])), 1))); }
  static T any(T[] g) { return g[r.nextInt(g.length)]; }
  static TableName zipf(T[] g) { TableName t = g[(int) Math.pow(1 + r.nextDouble() * (Math.pow(g.length, .1) - 1), 10) - 1].name; return TableName.read(new ByteReader(TableName.write(new ByteWriter(), t).toArray())); }
  public static void main(String[] a) throws Exception { boolean estate = a[0].equals("estate");
    T[] hot = estate ? group(4950, 16, 40, true) : group(400, 96, 400, true), slow = estate ? group(20000, 8, 30, true) : hot, quiet = estate ? group(30000, 2, 20, false) : hot;
    var make = EncodedTables.class.getDeclaredConstructors()[0]; Object shared = make.getParameterTypes()[1].getDeclaredConstructor().newInstance();
    EncodedTables[] loops = new EncodedTables[4]; for (int i = 0; i < 4; i++) loops[i] = (EncodedTables) make.newInstance(4, shared);
    var prefetch = a[1].equals("yes") ? Catalog.class.getMethod("prefetchCuts", List.class) : null;
    var memory = new ReplyMemory(1 << 30, System::nanoTime).reservationFor("", () -> {}); ByteWriter out = new ByteWriter();
    var b = (com.sun.management.ThreadMXBean) java.lang.management.ManagementFactory.getThreadMXBean(); long nanos = 0, bytes = 0, cuts = 0;
    for (int round = 0; round < (estate ? 4000 : 2000); round++) {
      for (int i = 0; i < (estate ? 50 : 1); i++) publish(any(hot));
      for (int i = 0; i < 5; i++) { handOff(any(hot)); if (estate) { handOff(any(slow)); publish(any(slow)); } }
      for (EncodedTables loop : loops) { List<TableName> names = new ArrayList<>();
        for (int i = 0; i < (estate ? 30 : 8); i++) { int p = r.nextInt(90); names.add(zipf(p < 35 ? hot : p < 60 ? slow : quiet)); }
        long g = b.getCurrentThreadAllocatedBytes(), t = b.getCurrentThreadCpuTime();
        if (prefetch != null) prefetch.invoke(c, names);
        for (TableName name : names) new BinaryCut(List.of(new Wanted(name, 0)), FormatLevel.NEWEST, loop, x -> {}) {
          Rights rightsIn(CatalogView v) { return Rights.OF_ANYONE; } ReplyMemory.Reservation memory() { return memory; }
          void send(Consumer<ByteWriter> w) { w.accept(out.clear()); } void send(io.netty.buffer.ByteBuf x) {} public void fail(Throwable x) {} }.step(c);
        if (round >= (estate ? 2000 : 1000)) { nanos += b.getCurrentThreadCpuTime() - t; bytes += b.getCurrentThreadAllocatedBytes() - g; cuts += names.size(); } } }
    System.out.printf("%s %s %.2f us %d B%n", a[0], a[1], nanos / 1e3 / cuts, bytes / cuts); } }
