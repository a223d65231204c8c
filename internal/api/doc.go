// Package api lists the calls that hosts and keepers serve, and their messages. It also chooses
// the keeper to call.
//
// A call is a variable, of a type such as [rpc.Call], that gives its path, who may make it and how
// large its messages may be. Caller and server use the same variable. Start with keeper.go and
// host.go, which list the main calls that each role answers. Their messages are filed by subject:
//
//	storing a file    store.go, confirm.go
//	fetching it       lookup.go, source.go, read.go
//	watching a host   ping.go, challenge.go, complaint.go, inventory.go
//	moving a shelf    rebuild.go, handover.go, trash.go
//	reports           stat.go, status.go, overview.go
//
// A feature with calls of its own, such as names, has them in one file with their messages.
// Package codec has the rules for adding a field to a message.
//
// Clients and hosts know the keepers as [Keepers]. [Ask] tries one after another until one answers.
package api
