# A tenant's metadata file ended the pool and the front

Date: 2027-01-07. Area: queries. Status: fixed. Ids: N145.

Bug N145. Found by an independent test of the security between tenants.

**How it showed.** A tenant attached an Iceberg table whose compressed metadata file of 290 KB held 100 million empty objects. The pool of all tenants ran out of heap
after each restart, and each load of that table ended the front.

**Cause.** Iceberg's parser builds a tree of the whole file, of any size.

**Fix.** `MetadataJson` reads a bounded text and counts its tokens before Iceberg gets it. A file that would take more than a quarter of the heap fails its own table, with advice.
Large files are parsed one at a time. `version-hint.text` is bounded too.

**Test.** `MetadataJsonTest`.

**Cost.** Each metadata file is scanned once more; not measured. With a heap of 2 GiB, the limit is roughly 60 MB of ordinary metadata, by estimate.

Manifest lists, manifests and Parquet footers had the same weakness, which is [N146](a-forged-manifest-or-footer-could-fill-the-heap.md).
