package dev.abreast.graph.constraint;

import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.store.Store;
import java.util.Set;

/**
 * For some labels, those of their {@linkplain OtherLabels carriers} that have a vertex, in the open
 * step too. From feature level 10, constraints know no others. It is for the writer alone.
 */
public final class LiveCarriers {
  public final OtherLabels labels = new OtherLabels();

  private final Store store;
  private final Set<String> followed;

  /** It stays current while it is {@link Store#liveCarriers}. */
  public LiveCarriers(Store store, Set<String> followed) {
    this.store = store;
    this.followed = followed;
    for (String label : followed) {
      store.otherLabels.carriersOf(label).forEach(first -> update(first, label));
    }
  }

  public boolean follows(String label) {
    return followed.contains(label);
  }

  /** A label has got its first vertex, or has lost its last. */
  public void onLabel(Names.Entry first) {
    for (String label : followed) {
      update(first.name.text(), label);
    }
  }

  /** A name has come into the dictionary of properties, or has left it. */
  public void onProperty(Names.Entry property) {
    if (property.otherLabel != null && follows(property.otherLabel)) {
      update(OtherLabels.firstIn(property.name.text()), property.otherLabel);
    }
  }

  private void update(String first, String label) {
    boolean isLive = store.otherLabels.isCarrier(first, label) && hasVertices(first);
    if (isLive != labels.isCarrier(first, label)) {
      labels.note(OtherLabels.property(first, label), isLive);
    }
  }

  private boolean hasVertices(String first) {
    Names.Entry known = store.labels.find(Name.of(first));
    return known != null && known.countWithStep() > 0;
  }
}
