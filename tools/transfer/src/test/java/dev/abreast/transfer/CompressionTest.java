package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import org.apache.commons.compress.archivers.zip.Zip64Mode;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Legal files are read however they were written, and damaged ones never give other bytes. */
class CompressionTest {
  private static final int FLAGS_OF_LOCAL_HEADER = 6;
  private static final int SIZES_FOLLOW_DATA = 8;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {ZipEntry.STORED, ZipEntry.DEFLATED})
  void aZipMayHaveAPreambleAndSizesThatFollowItsData(int method) throws IOException {
    byte[] content = noise(200_000);
    byte[] zip = zip(content, method, Zip64Mode.Never);
    zip[FLAGS_OF_LOCAL_HEADER] |= SIZES_FOLLOW_DATA;
    byte[] preceded = ("#!/bin/sh\n" + new String(zip, ISO_8859_1)).getBytes(ISO_8859_1);
    for (byte[] file : new byte[][] {zip, preceded, zip(content, method, Zip64Mode.Always)}) {
      assertThat(read("a.zip", file)).isEqualTo(content);
    }
  }

  @Test
  void aGzipFileMayHaveEmptyMembers() throws IOException {
    byte[] content = noise(100);
    assertThat(read("a.gz", gzip(new byte[0], content, new byte[0]))).isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.gz", "a.zip"})
  void noWrongBitOrCutGivesOtherBytes(String name) throws IOException {
    byte[] content = noise(60);
    byte[] whole =
        name.endsWith("gz") ? gzip(content) : zip(content, ZipEntry.STORED, Zip64Mode.Never);
    int refused = 0;
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at % Byte.SIZE));
      for (byte[] file : new byte[][] {flipped, Arrays.copyOf(whole, at)}) {
        try {
          assertThat(read(name, file)).isEqualTo(content);
        } catch (IOException | IllegalArgumentException e) {
          assertThat(e.getMessage()).isNotBlank();
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(whole.length + content.length);
  }

  @Test
  void aZipWhoseDirectoryLacksAnEntryIsRefused() throws IOException {
    String one = new String(zip(noise(60), ZipEntry.STORED, Zip64Mode.Never), ISO_8859_1);
    var two = new ByteArrayOutputStream();
    try (var zip = new ZipArchiveOutputStream(two)) {
      for (String name : new String[] {"a.csv", "b.csv"}) {
        zip.putArchiveEntry(new ZipArchiveEntry(name));
        zip.write(noise(60));
        zip.closeArchiveEntry();
      }
    }
    byte[] damaged = two.toByteArray();
    damaged[two.toString(ISO_8859_1).lastIndexOf("PK\1\2")] ^= 1;
    for (byte[] file : new byte[][] {damaged, (one + one).getBytes(ISO_8859_1)}) {
      assertThatIOException()
          .isThrownBy(() -> read("a.zip", file))
          .withMessageContaining("damaged");
    }
  }

  @Test
  void aFileCountsWhateverBytesItsFoldersNameHas() throws IOException {
    var two = new ByteArrayOutputStream();
    try (var zip = new ZipArchiveOutputStream(two)) {
      zip.setUseLanguageEncodingFlag(false);
      for (String name : new String[] {"Bergen/a.csv", "Ålesund/a.csv"}) {
        zip.putArchiveEntry(new ZipArchiveEntry(name));
        zip.closeArchiveEntry();
      }
    }
    assertThatThrownBy(() -> read("a.zip", two.toByteArray())).hasMessageContaining("2 files");
  }

  @Test
  void aZipThatChangesIsNotReadAgain() throws IOException {
    Path path =
        Files.write(folder.resolve("a.zip"), zip(noise(200_000), ZipEntry.STORED, Zip64Mode.Never));
    var bytes = new FileBytes(path);
    readAll(path, bytes);
    var sum = new CRC32C();
    sum.update(Files.readAllBytes(path));
    assertThat(bytes.fingerprint()).isEqualTo(Files.size(path) + ":" + sum.getValue());
    Files.write(path, zip(new byte[200_000], ZipEntry.STORED, Zip64Mode.Never));
    assertThatIOException()
        .isThrownBy(() -> readAll(path, bytes))
        .withMessageContaining("has changed");
  }

  private byte[] read(String name, byte[] file) throws IOException {
    Path path = Files.write(folder.resolve(name), file);
    return readAll(path, new FileBytes(path));
  }

  private static byte[] readAll(Path path, FileBytes bytes) throws IOException {
    try (InputStream in = Compression.open(path, bytes)) {
      return in.readAllBytes();
    }
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  private byte[] zip(byte[] content, int method, Zip64Mode mode) throws IOException {
    Path path = folder.resolve("written.zip");
    try (var zip = new ZipArchiveOutputStream(path)) {
      zip.setUseZip64(mode);
      zip.setMethod(method);
      zip.putArchiveEntry(new ZipArchiveEntry("a.csv"));
      zip.write(content);
      zip.closeArchiveEntry();
    }
    return Files.readAllBytes(path);
  }

  private static byte[] gzip(byte[]... members) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (byte[] member : members) {
      try (var out = new GZIPOutputStream(bytes)) {
        out.write(member);
      }
    }
    return bytes.toByteArray();
  }
}
