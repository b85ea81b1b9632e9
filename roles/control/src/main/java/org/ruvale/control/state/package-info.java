/** The deterministic state of control, and what each role may see of it. It knows no Raft. */
package org.ruvale.control.state;
