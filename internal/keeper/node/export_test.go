package node

import (
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (n *Node) Budgets() (holders, strangers *rpc.Budget) {
	return n.budget.holders, n.budget.strangers
}
