# S17: a deaf machine took the vote

**Found by** a model that recorded clients under faults.

**How it showed.** Either machine of a covered site stopped receiving packets, while its own still left. Its healthy partner refused every call for as long as that lasted.

**Cause.** The deaf machine missed its partner and claimed. The voters granted it, which it never heard.

**Fix.** A machine claims only once a majority has answered it since the partner fell silent, and withdraws a claim that most leave unanswered for a second.

A deaf machine also keeps offering to follow, and each offer made its partner drop its claim. So hearing the partner now puts off a claim only once, by 300 ms, and an offer that led to no confirmation is ignored for as long.

**Cost.** A round trip to the voters in a takeover after a closed connection. After silence it is done while the machine waits.

**Test.** `single_faults::a_cut_of_what_it_receives`, and the script `s17_deaf_machine_stops_its_site.py`.
