// Package belief decides how far the catalog may be trusted. It does no I/O. The catalog stores a [Generation], whose state
// is private: it changes only by the transitions below, and the rest of the keeper asks it questions.
//
// Each row is a method of Generation. It gives the [State] that follows the one at the top, and a dash means no change.
//
//	event                                      method          New          CatchingUp   Sound        Lost
//	etcd starts from disks                     Restart         -            -            CatchingUp   CatchingUp
//	the catalog finds that it is behind        FallBehind      CatchingUp   -            CatchingUp   CatchingUp
//	a new set removes a keeper                 FollowSet       -            -            CatchingUp   CatchingUp
//	a new set removes none                     FollowSet       -            -            -            -
//	nearly all hosts have been heard           EndWait         -            -            -            -
//	the admin founds the catalog               Found           Sound        settles      -            -
//	the admin's word is given, or holds again  GiveWord        -            settles      -            -
//	the admin strikes files or gives up hosts  CountLoss       CatchingUp   -            Lost         -
//
// A catalog settles as Lost if FallBehind or CountLoss has ever come, and else as Sound. Nothing undoes a loss.
//
// What the hosts have shown is counted in package view, and package node puts the two together.
package belief
