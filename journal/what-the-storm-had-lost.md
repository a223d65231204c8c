# What the storm had lost

`drill storm --target --random 0.05 --over 0` had gone from 0.77 of the deadline to 0.80, and most of its stores were refused. Traces showed
[polls that loaded the hosts](bugs/b5340-a-storms-polls-load-the-hosts.md) and [needless rival rebuilds](bugs/b5341-queued-seats-go-to-slow-hosts.md).
