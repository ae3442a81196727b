/** The syntax and meaning of each command, as a job that has not started. */
package io.probekv.resp.command;
