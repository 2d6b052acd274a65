package keybraid;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Holds back a pair's calls for new keys while an overloaded node has asked for a pause. Other pairs' calls go on, and so
 * does every collection, since its master has the key already.
 */
final class Pauses {
    /** Whatever a server asks for. */
    private static final int LONGEST_MILLIS = 2000;

    private record Pause(long end, Reply refusal) {}

    /** By the call's path, which names the slave. */
    private final Map<String, Pause> pauses = new HashMap<>();

    /** The refusal that began the pause, if the call must not be sent. */
    synchronized Optional<Outcome> refusal(Request request) {
        return nanosLeft(request) > 0 ? Optional.of(Outcome.of(pauses.get(request.path()).refusal())) : Optional.empty();
    }

    synchronized long nanosLeft(Request request) {
        Pause pause = pauses.get(request.path());
        return pause == null ? 0 : Math.max(0, pause.end() - System.nanoTime());
    }

    synchronized Outcome heed(Request request, Outcome outcome) {
        if (request.isForNewKeys() && outcome.refusal() != null && outcome.reply().pauseMillis() > 0) {
            long asked = Threads.millis(Math.min(outcome.reply().pauseMillis(), LONGEST_MILLIS));
            long now = System.nanoTime();
            pauses.values().removeIf(pause -> pause.end() - now <= 0);
            // Callers are refused together, and must not come back together.
            pauses.put(request.path(), new Pause(now + asked / 2 + ThreadLocalRandom.current().nextLong(asked), outcome.reply()));
        }
        return outcome;
    }
}
