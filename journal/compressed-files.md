# Compressed files

The JDK's streaming zip reader refuses uncompressed entries whose sizes follow their data, and its gzip reader takes a damaged header for the end. Commons Compress replaces both and our wrapper around the second.
It reads a zip by its directory, so the guard against a file that changes now keeps a checksum for each block, and not a running one. The library doesn't check an entry's checksum, so the import does.
It takes the last directory that it finds, as far as that is whole, so two joined files or a damaged directory gave a part of the content. An entry before or after those that are listed now counts as damage.
