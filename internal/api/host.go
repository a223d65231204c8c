package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// What a host answers. Every call may be repeated without harm.
var (
	// Ping is the heartbeat. Keepers call hosts, not the reverse, since a host
	// that cannot be called is no use to readers either.
	Ping = rpc.Call[PingRequest, PingReply]{Path: "/v1/ping", From: identity.Keeper, Class: rpc.Control, Limit: withRevoked + maxChargeBytes, ReplyLimit: maxPingReply, Direct: true}
	// PingForMark is a Ping whose request has AskMark, and whose reply may so be large.
	PingForMark = rpc.Call[PingRequest, PingReply]{Path: Ping.Path, From: Ping.From, Class: Ping.Class, Limit: Ping.Limit, Direct: true}
	// LinkTest is a Ping whose request is a [LinkTestPing], and whose reply is as large.
	LinkTest = rpc.Call[PingRequest, PingReply]{Path: Ping.Path, From: Ping.From, Class: Ping.Class, Limit: Ping.Limit, ReplyLimit: maxPingReply + linkTestSize, Direct: true}
	// PingProbe asks a prober, host or keeper, which of some hosts it can reach.
	PingProbe = rpc.Call[PingProbeRequest, []bool]{Path: "/v1/probe/ping", From: identity.Keeper, Class: rpc.Control}
	// Echo is how a prober finds out.
	Echo = rpc.Call[rpc.None, rpc.None]{Path: "/v1/echo", Class: rpc.Control}
	// Distrust has a host remember a list of revoked keys, on disk before it returns.
	Distrust = rpc.Call[identity.Signed[identity.Revocations], rpc.None]{Path: "/v1/distrust", From: identity.Keeper, Class: rpc.Control, Limit: identity.MaxRevoked}
	// AdoptSet has a host take up a set if it is newer, on disk before it returns.
	AdoptSet = rpc.Call[identity.SignedSet, rpc.None]{Path: "/v1/set/adopt", From: identity.Keeper, Class: rpc.Control}
	// Prove answers a challenge. A missing shelf is NotFound.
	Prove = rpc.Call[Challenge, Answer]{Path: "/v1/prove", From: identity.Keeper, Class: rpc.Control, Limit: 16 << 20}
	// Verify is an operator's own challenge, for which the host first checks each slot in full. It takes its turn, or is Busy.
	Verify = rpc.Call[Challenge, Answer]{Path: "/v1/verify", From: identity.Operator, Class: rpc.Read, Limit: 1 << 20}

	// OpenShelf makes an empty shelf, or gives a shelf a later label. Either is on disk before it returns.
	OpenShelf = rpc.Call[identity.Signed[group.Label], rpc.None]{Path: "/v1/open", From: identity.Keeper, Class: rpc.Control}
	// PutSlot stores a slot for each place of a ticket, sent as slot.Head and then
	// the body, on an open shelf. One that is missing, sealed or being rebuilt is a Conflict. The caller
	// is the one whom the ticket names: an operator, or a keeper that tests the host.
	PutSlot = rpc.Upload[SlotUpload, rpc.None]{Path: "/v1/put", Class: rpc.Store}
	// DiscardSlot frees what [PutSlot] has stored under a ticket that is given up. A slot that has been challenged or listed stays.
	DiscardSlot = rpc.Call[SlotUpload, rpc.None]{Path: "/v1/discard", From: identity.Operator, Class: rpc.Store}
	// SealShelf puts the packing list on a shelf and frees what it omits. An
	// empty list removes the shelf. A missing shelf is NotFound.
	SealShelf = rpc.Call[SealOrder, rpc.None]{Path: "/v1/seal", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}

	// Inventory lists one page of a host's shelves, by rising ID. A page of fewer than [InventoryPage] is the last.
	Inventory = rpc.Call[InventoryRequest, []Holding]{Path: "/v1/inventory", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20, ReplyLimit: InventoryPage << 10, ToRevoked: true}
	// Describe reads out what a shelf says of itself.
	Describe = rpc.Call[group.ShelfID, Description]{Path: "/v1/describe", From: identity.Keeper, Class: rpc.Control, Limit: 2 << 20, ToRevoked: true}
	// DescribeTrashed is Describe for a shelf in the trash. It gives no slots but those of the packing list.
	DescribeTrashed = rpc.Call[group.ShelfID, Description]{Path: "/v1/trash/describe", From: identity.Keeper, Class: rpc.Control, Limit: Describe.Limit, ToRevoked: true}
	// ListDamage returns the offsets of the slots that a host knows to be damaged on a
	// shelf. A negative one stands for any other part of it.
	ListDamage = rpc.Call[group.ShelfID, []int64]{Path: "/v1/damage", From: identity.Keeper, Class: rpc.Control, Limit: 64 << 10}
	// ScrubShelf has a host read all of a shelf soon, and returns at once. What it finds shows in [PingReply.Damaged].
	ScrubShelf = rpc.Call[group.ShelfID, rpc.None]{Path: "/v1/scrub", From: identity.Keeper, Class: rpc.Control}

	// Rebuild starts a rebuild and returns at once, or refuses as Busy. Good
	// slots already on the shelf are kept, and a rebuild of it that is under
	// way goes on with the new label and sources.
	Rebuild = rpc.Call[RebuildOrder, rpc.None]{Path: "/v1/rebuild", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}
	// AwaitRebuild returns when a rebuild ends or the wait is over. One that
	// the host does not know, as after a restart, is NotFound.
	AwaitRebuild = rpc.Call[RebuildWait, Progress]{Path: "/v1/rebuild/await", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}
	// ShowOrders returns the labels of the rebuilds in [PingReply.Building], in the same order.
	ShowOrders = rpc.Call[rpc.None, []identity.Signed[group.Label]]{Path: "/v1/rebuild/orders", From: identity.Keeper, Class: rpc.Control, Limit: 64 << 10}
	// EndRebuild stops a rebuild, or forgets a finished one. The shelf stays.
	EndRebuild = rpc.Call[group.ShelfID, rpc.None]{Path: "/v1/rebuild/end", From: identity.Keeper, Class: rpc.Control}

	// ReadProbe has a host read from another as any reader would. Its finding is
	// only its word, and at most has the keeper make the same read.
	ReadProbe = rpc.Call[ReadProbeRequest, Finding]{Path: "/v1/probe/read", From: identity.Keeper, Class: rpc.Control}
)

// withRevoked is the limit of a small message that carries an [identity.Revoked].
const withRevoked = rpc.SmallMessage + identity.MaxRevoked
