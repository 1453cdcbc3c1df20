package dev.abreast.bench.consoles;

/** The consoles of one host: every {@code of}-th, starting with the {@code number}-th (from 1). */
public record Share(int number, int of) {
  public Share {
    if (number < 1 || number > of) {
      throw new IllegalArgumentException("there is no share %d of %d".formatted(number, of));
    }
  }

  /** Reads a share such as {@code 2/8}. */
  public static Share parse(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("a share is written like 2/8, not " + text);
    }
    int slash = text.indexOf('/');
    return new Share(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  public boolean holds(int console) {
    return console % of == number - 1;
  }

  @Override
  public String toString() {
    return number + "/" + of;
  }
}
