// Package realtime_test is about swarms on real etcd, sockets and time. They fail if they are starved, so CI gives
// them cores of their own.
package realtime_test
