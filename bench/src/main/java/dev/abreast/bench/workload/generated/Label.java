package dev.abreast.bench.workload.generated;

/** The kinds of vertex. */
enum Label {
  USER("User"),
  ITEM("Item"),
  BOARD("Board"),
  TENANT("Tenant"),
  TAG("Tag"),
  REGION("Region");

  final String text;

  Label(String text) {
    this.text = text;
  }
}
