package keybraid;

import java.util.Arrays;

/** Why a node refused. */
public enum Refusal {
    /** The links toward the other node have too little key for this priority. */
    SHORTAGE,
    /** The other application's node does not answer in time. */
    PEER_UNREACHABLE,
    /** The node cannot be sure of the answer yet. */
    CATCHING_UP,
    /** Too many of the pair's keys wait to be collected. */
    QUOTA,
    /** The application asks for key faster than it may. */
    RATE_LIMIT,
    /** Key is on its way to a far node. */
    WARMING_UP,
    /** Either node cannot keep up. */
    OVERLOADED,
    /** No reason was given, or one that a later release has added. */
    UNKNOWN;

    static Refusal named(String name) {
        return Arrays.stream(values()).filter(it -> it.name().equalsIgnoreCase(name)).findAny().orElse(UNKNOWN);
    }
}
