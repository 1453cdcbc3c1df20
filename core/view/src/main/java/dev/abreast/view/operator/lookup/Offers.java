package dev.abreast.view.operator.lookup;

import dev.abreast.view.eval.Code;
import dev.abreast.view.watch.Load;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The values that a lookup can give later steps, each in a slot: <b>loads</b>, which it reads from
 * its element, and <b>derived</b> values, which it computes from loads and arguments alone. A write
 * that leaves a derived value as it was then concerns no later step, and so no view.
 */
public final class Offers {
  /** A derived value. If it fails, its slot holds the error. */
  record Derived(int slot, Code code, BitSet parameters) {}

  private final Map<Load, Integer> slots = new LinkedHashMap<>();
  private final Map<Integer, Load> loads = new HashMap<>();
  private final Map<Object, Derived> byMeaning = new HashMap<>();
  private final Map<Integer, Derived> derived = new HashMap<>();
  private final BitSet all = new BitSet();

  /** The slot in which later steps find a load. It is read only if one of them uses the slot. */
  public int offer(Load load, IntSupplier newSlot) {
    int slot = slots.computeIfAbsent(load, _ -> newSlot.getAsInt());
    loads.putIfAbsent(slot, load);
    all.set(slot);
    return slot;
  }

  /** The same for a derived value. Those with equal meanings share a slot. */
  public int derive(Object meaning, Code code, BitSet parameters, IntSupplier newSlot) {
    Derived value =
        byMeaning.computeIfAbsent(meaning, _ -> new Derived(newSlot.getAsInt(), code, parameters));
    derived.put(value.slot, value);
    all.set(value.slot);
    return value.slot;
  }

  /** Whether any load of a kind has been asked for so far. */
  public boolean has(Load.Kind kind) {
    return slots.keySet().stream().anyMatch(load -> load.kind() == kind);
  }

  /** Null unless the load has been asked for. */
  public @Nullable Integer slotOf(Load load) {
    return slots.get(load);
  }

  @Nullable Load load(int slot) {
    return loads.get(slot);
  }

  @Nullable Derived derived(int slot) {
    return derived.get(slot);
  }

  /** Those of some slots that are offered here. */
  public BitSet among(BitSet wanted) {
    BitSet some = (BitSet) wanted.clone();
    some.and(all);
    return some;
  }

  /** Those of some slots that are derived here. */
  BitSet derivedAmong(BitSet wanted) {
    BitSet some = new BitSet();
    wanted.stream().filter(derived::containsKey).forEach(some::set);
    return some;
  }

  /** The loads that it takes to fill some slots. */
  List<Load> loadsFor(BitSet wanted) {
    BitSet needed = among(wanted);
    for (int slot : needed.stream().toArray()) {
      Derived value = derived.get(slot);
      if (value != null) {
        needed.or(value.code.reads());
      }
    }
    return needed.stream().mapToObj(loads::get).filter(Objects::nonNull).toList();
  }
}
