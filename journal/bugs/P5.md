# P5: a refused critical batch starved other pairs for 14 s

**Found by** a model stressing the nodes.

**How it showed.** A critical master asked a few times for more than the links held, and gave up. Normal pairs were refused long afterwards.

**Cause.** A refused request counted as demand, so the stock went on being filled for it, with a claim that has no floor.

**Fix.** Once none has been refused for 2 s, a stock's demand, sizes and last request are those that it served. A first sketch only stopped topping up a quiet stock, which one small request would have undone.

**What is left.** Key that was shipped while the batch was being refused stays in that stock, for its next requests. A node cannot tell in advance that the rest will not come.

**Cost.** After a real shortage a stock is kept smaller for some seconds, and more of its requests wait for a shipment.

**Test.** `a_batch_that_was_refused_and_given_up_takes_no_more_key` in `scripted/supply/hitches.rs`.
