# Cached files whose key had gone were never replaced

Date: 2027-01-09. Area: stores. Status: fixed.

Found by reading the fix of core/70.

**How it showed.** Once a signer's key was gone, each query and statement read the rows of that signer's files from their store, until they moved. A table keeps only the keys of its last 1,000 signing processes.

**Cause.** A renderer took a file's name for proof that it had a good signature.

**Fix.** It lists the keys once a minute, and checks every file when it starts and when a key has gone.

**Test.** `PatchesIT.aRendererReplacesTheFilesWhoseKeyIsGone`.

**Cost.** One listing a minute for each table with cached rows, and one footer for each file when a renderer starts.
