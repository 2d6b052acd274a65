package keybraid;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The {@code Idempotency-Key} of each collection that has yet to return its keys.
 *
 * <p>A node that takes a reply for read gives those keys again only to the same token. So a collection that failed must be
 * repeated under its first. A token is never derived from the IDs, and is lent again only for IDs that it has yet to
 * return, or a replayed ID would get its key too.
 */
final class Tokens {
    /** Past this, the oldest is forgotten. */
    private static final int MAX_KEPT = 4096;

    private record Owed(String master, Set<UUID> ids, UUID token) {}

    private final List<Owed> kept = new ArrayList<>();

    synchronized Loan lend(String master, List<UUID> ids) {
        var closest = kept.stream()
                .filter(it -> it.master.equals(master) && it.ids.containsAll(ids))
                .min(Comparator.comparingInt(it -> it.ids.size()));
        var owed = new Owed(master, new HashSet<>(ids), closest.map(Owed::token).orElseGet(UUID::randomUUID));
        closest.ifPresent(it -> it.ids.removeAll(owed.ids));
        kept.removeIf(it -> it.ids.isEmpty());
        return new Loan(owed);
    }

    /** Closing it keeps the token for the next try, unless it is spent. */
    final class Loan implements AutoCloseable {
        final UUID token;
        private final Owed owed;
        private boolean isSpent;

        private Loan(Owed owed) {
            this.owed = owed;
            token = owed.token;
        }

        /** The caller has its keys. */
        void spend() {
            isSpent = true;
        }

        @Override
        public void close() {
            synchronized (Tokens.this) {
                if (isSpent) {
                    kept.stream().filter(it -> it.master.equals(owed.master)).forEach(it -> it.ids.removeAll(owed.ids));
                } else {
                    kept.add(owed);
                }
                kept.removeIf(it -> it.ids.isEmpty());
                if (kept.size() > MAX_KEPT) {
                    kept.remove(0);
                }
            }
        }
    }
}
