/** Apache Ratis, and the recovery that keeps a member with an old or empty disk from voting. */
package org.ruvale.control.raft;
