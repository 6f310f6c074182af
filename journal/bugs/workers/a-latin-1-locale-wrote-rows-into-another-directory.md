# A Latin-1 locale wrote rows into another directory

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E37.

Bug E37. Found by an independent test of clocks and locales.

**How it showed.** Under `de_DE.ISO-8859-1`, ingests into `Zürich/log` and `Zürich/rows` exited with 0. Under UTF-8 both tables then failed.

**Cause.** Java encodes a path by the locale, so one location named two directories.

**Fix.** `Location` refuses a local path with letters outside ASCII unless paths are encoded in UTF-8, and says how to start the process. Every store is opened through that check.
The launcher does not switch such a locale by itself, since the user's arguments and file names are in it.

**Test.** `LocationTest.aPathThatTheLocaleWouldSpellOtherwiseIsRefused`.

**Cost.** A process under another encoding cannot use such a location, even if all processes share that encoding. Rename the directory to its UTF-8 spelling, and use UTF-8.
