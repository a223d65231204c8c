package node

import (
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (n *Node) Budgets() (own, holders, strangers *rpc.Budget) {
	return n.budget.own, n.budget.holders, n.budget.strangers
}
