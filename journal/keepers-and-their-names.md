# A keeper must not depend on its own name, or on one name server

## The problem
A model that replayed other projects' bug reports found two ways to keep a keeper down for good ([B2780](bugs/b2780-one-dead-name-server.md), [B2781](bugs/b2781-a-keeper-behind-a-router.md)).
Members allow a call the time of an election, at most 1.5 s, and etcd allows a dial one second more. Both include the lookup. Go's resolver waits 5 s for a dead server at every lookup, and has no cache.

## Its own member
The keeper calls the address that it listens on. That needs no name and no route. The key is checked as before.

## The other members
With that alone three members still find each other, by luck: their dials overlap, and a lookup goes on while any dial waits for it. So our first test passed without the fix.
With a fourth keeper, which is no member and has one dial at a time, they did not all have a session after 120 s.

| option | why not |
|---|---|
| Longer timeouts | They are how a keeper leaves a paused member in time. etcd's follows from its election, and has no setting |
| Look names up in the background, and dial the last answer | It mends our calls. etcd builds its own dialer from the URLs in its database |
| Give etcd addresses in place of names | A member that moves would no longer be followed without a new cluster |
| Cache answers beneath the resolver | A caller that gives up ends the lookup before the second server is asked, so the cache would never be filled |
| **Remember which server is silent, beneath the resolver** | Chosen |

Only the last was built. A server whose last query went unanswered gets 50 ms, as long as another is known that has not failed. It is still asked first, and its late answer is heard,
so it has its place back with one reply. With no better server it gets the whole wait: otherwise one lost packet would make a lone, distant server fail a lookup.

The hook is in the resolver that the process shares, so it covers etcd, and the pings of hosts that go by names. The first lookup of a process still takes 5 s.

## What is left
If every server takes longer than an election for every answer, members that go by names cannot call each other. Servers cache, so we know of no real case. A lone keeper is not affected.
