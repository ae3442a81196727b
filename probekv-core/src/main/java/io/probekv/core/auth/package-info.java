/** Roles, and what each permits. The server supplies the users and their credentials. */
package io.probekv.core.auth;
